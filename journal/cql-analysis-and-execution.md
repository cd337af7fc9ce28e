# CQL: one term tree, analyzed once

## Problem

A prepared INSERT is the hot path, and the grammar will grow by collections, tuples, functions and JSON. The parser
and the frame decoder must be safe on any input.

## Decisions

- **A hand-written recursive-descent parser.** Boost.Parser was available, but the errors must name unsupported
  features ("lightweight transactions", not "unexpected IF"), and the depth and term limits need a hook in every
  recursive rule. The lexer runs on demand, so a 16 MiB statement never becomes a token vector.
- **One `ast::Term` and one `Expression`** for values, selectors and both sides of a relation. The alternative is
  Cassandra's three hierarchies, in which each function or literal form is written up to three times. A new
  construct here is one node kind, one case of analysis and one case of evaluation. Collection literals are
  already parsed.
- **Restrictions are classified at analysis** into partition keys, token range, clustering prefix, slice and
  filters. INSERT turns its key columns into `=` relations, so INSERT, UPDATE and DELETE share one plan and one set
  of checks.
- **Exceptions inside synchronous code only.** With `Result` every grammar rule would be half error propagation.
  `catch_cql_error` is the boundary, and costs nothing when no error occurs.
- **A batch concatenates and then normalizes.** Merging each statement into its partition is quadratic for a large
  single-partition batch.
- **IN lists multiply.** `UPDATE ... WHERE p IN (10,000 keys)` with an 8 MiB value is a small frame and 80 GB of
  mutations, so bytes are charged before they are copied.
- **The prepared registry has a mutex**, against the rule that shards exchange only messages. A PREPARE must be
  visible on every shard before it is answered. Broadcasting would analyze and store every statement on every
  shard; with the lock a shard fetches the text on its first miss, and an EXECUTE that hits never touches it.

## Paging

`PageBuilder` does no I/O, so a test drives it against a model with reads that stop after any live or dead row.

- The row of a partition with only static cells can be emitted only when the partition has ended, which can be
  several reads or pages after it began. The first version kept a flag "the current partition had rows". That is
  wrong when the resumed partition has nothing more and the next read starts with another one: the flag then hid
  that partition's static row. The builder now remembers the key.
- `LIMIT 1` behind many tombstones would take one round for each dead row, so the row limit of a read grows
  eightfold each time a read stops early.
- An empty page looks like an empty result to `ResultSet.one()`. So a long scan returns after 1 s only if it has a
  row, and `count(*)` never returns a partial page.
- A bad paging state gets `Invalid`. Cassandra's `ProtocolError` makes the Python driver close the connection,
  with every other request on it.

## Cost

In one 5 s profile of a single-shard node that coordinated about 70,000 prepared INSERTs per second at RF 3 (a
loaded 32-core machine, glibc's allocator), `handle_request` with its callees had 4.7% of the samples, of which
building the mutation had 1.2%. The allocator had 27% over all modules. So the CQL layer was left as it is.
