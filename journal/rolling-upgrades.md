# Rolling upgrades

**Problem.** The changelog promised rolling upgrades, but the handshake needed an equal version, a new field in a nested struct made a message
undecodable, and a new node at once wrote records that an old one could not read. No test ran two binaries together.

## The encoding

The plan was Protobuf or a similar library. protozero, which reflection could have driven, is not on conda-forge under that name, so libprotobuf 35.1 was measured:
generated code with an arena, including the conversion from and to our structs. The figures are the best of eight alternating runs on one core of a busy machine.
Single runs differed by up to a factor of two.

| Bytes; ns to encode; ns to decode | Earlier codec | Versioned codec | libprotobuf |
|---|---|---|---|
| Tablet record | 193; 1,045; 204 | 193; 915; 167 | 207; 218; 247 |
| Batch of 1 write | 162; 161; 96 | 163; 117; 110 | 172; 187; 163 |
| Batch of 16 writes | 2,072; 655; 662 | 2,073; 603; 641 | 2,198; 565; 702 |

**I expected libprotobuf to be much slower, and it is not.** It encodes a record four times faster, because our encoder first tries versions 1 and 2.
A single write costs 350 ns against 227, which is small beside the 8 µs of a whole write. Speed does not rule it out. These costs decided:

- A schema for all 235 structs and 905 fields generates 210,000 lines, which compile in 49 s. Its header adds 4.1 s to a source file, and 105 objects include the codec.
  That is up to 8 core-minutes on a build of 105. The package would gain 53 shared libraries of 6.2 MB.
- The structs have methods, strong types and defaults, so each field would also need two hand-written conversions.
- The positional encoder could not be deleted. A compare-and-swap by value re-encodes the expected record, and etcd holds records of versions 1 and 2.
  The backup manifest is streamed in positional pieces.
- Tags let a reader skip an unknown field, but here that is the failure to prevent: an old node would drop the field when it rewrites the record.
  So every new field needs a gate anyway, and behind a gate no reader sees an unknown field.

Writing the Protobuf wire format by hand would avoid the first two costs, but not the others. It was not built.

**Choice.** Stored structs already selected their fields by format version at every depth. Messages now do the same, for one byte. The first version
seemed up to 30% slower for a write batch, within the noise, so the encoder now reserves its output and the decoder its vectors.
Tags would pay if third parties read these formats, or if fields had to be removed often.

## Nodes learn of a finalize at different times

With one number, a node can receive a new record from etcd or a peer before it learns that the version is active. It must then pass on data that it believes
forbidden, so a run-time check cannot tell that from a missing gate. It could also store new data before it has saved the version that keeps an old binary out.

| Option | Verdict |
|---|---|
| No run-time check | A missing gate would show only at a rollback |
| Every message and etcd value raises the receiver's version | One stray byte would finalize a node, and the version would still not be durable before the data |
| **Two numbers: required, then active once every node has saved it** | Chosen. The check is exact, and each disk refuses an old binary by itself. A node that fails between the steps delays the features until it returns or is removed |

The numbers are in the cluster record, and not in a record of their own, so that they are saved, compared and rebuilt like the other records.
For the same reason that record was split only into nested structs. The field `activation_time` is the first of version 4.

## Finding a change without a gate

A list of types in a test would miss the next message. So instantiating a decoder registers its type, and the test links every object of a node.
The description had all 86 verbs of the source. It includes names, because otherwise two fields of one type could change places unnoticed; the price is that a rename
edits the frozen file. Enumerators come from the compiler's function signature, which also gives the decoder its check for unknown values.

Not covered: a field whose meaning changes, a new etcd key of an existing type, the framing of `records-N` and `positions`, and SSTable columns that
Zstandard compresses, whose bytes depend on the library's version. `make soak-upgrade` runs a really older binary for those.
`tabletdb_previous` has the new code with a lower limit, so it finds a missing gate, but not a changed meaning.

## The upgrade from an earlier commit

The earliest commit that can serve as the old binary is the one that froze version 3. The commit that added rolling upgrades cannot: unconfirmed replicas and the metadata quorum added calls and fields
to version 3 after it and before the freeze, so the two disagree on what that version is. That was read from the diff, and not run.

`tools.upgrade --nodes 6 --rate 1200` passed from that commit at the first attempt, without and with `--crashes`. The run without crashes had 13 restarts, 194 moves on request, two restored backups, and 99,875 requests of which none failed.
The old binary lacks three later fixes that the scenario does not reach: `clients` fails before the finalization, and an old binary that starts after it can wait for ever or freeze the metadata.
