// A statement that is ready to run. It is immutable and belongs to the schema against which it was
// analyzed, so a prepared statement is analyzed once and executed many times. Single shard.
#pragma once

#include <memory>

#include "coordinator/coordinator.h"
#include "cql/access/permissions.h"
#include "cql/analysis/expression.h"
#include "cql/execution/client_session.h"
#include "cql/execution/result_budget.h"
#include "runtime/password_hasher.h"
#include "topology/catalog.h"

namespace tabletdb::cql {

class ChallengeRegistry;
class RemovalRegistry;
class RequestPermit;
class SchemaPublisher;
class SchemaRefresher;

// All role statements change one etcd key, so concurrent ones would only conflict. Superusers have their own
// queue, which other roles cannot fill.
struct RoleStatementLocks {
  Semaphore superusers{1};
  Semaphore other_roles{1};
};

// What a statement can reach on its shard.
struct ShardServices {
  Runtime& runtime;
  topology::Catalog& catalog;
  coordinator::Coordinator& coordinator;
  SchemaRefresher& schema_refresher;
  SchemaPublisher& schema_publisher;
  RemovalRegistry& removals;
  RoleStatementLocks& role_locks;
  const SystemTables& system_tables;
  PasswordHasher* password_hasher = nullptr;  // Null without authentication.
  ChallengeRegistry* challenges = nullptr;    // Of the node. Set before the first connection.
  std::function<bool()> has_local_fence;      // See CqlServer::set_fence_check(). Can be empty.

  [[nodiscard]] bool is_fenced() const {
    return get_cluster().is_fenced || (has_local_fence && has_local_fence());
  }
  // Both are valid until the next suspension.
  [[nodiscard]] const topology::ClusterRecord& get_cluster() const {
    return catalog.get_view().get_snapshot()->get_cluster();
  }
  [[nodiscard]] const RoleMap& get_roles() const { return get_cluster().roles; }
};

struct ExecutionContext {
  const ShardServices& services;
  const QueryOptions& options;  // Has a default timestamp.
  EvaluationContext evaluation;
  std::string& session_keyspace;
  const std::stop_token& stop;    // Requested when the connection closes; does not end a write.
  ResultBudget::Output& output;   // Of the connection.
  ClientSession& client_session;  // Of the connection.
  BytesView text_or_id;           // Of the statement, as the request has it.
  RequestPermit& permit;
  const Principal* principal = nullptr;  // Null without authentication.
};

class ModificationPlan;

class Statement {
 public:
  virtual ~Statement() = default;

  // REQUIRES: `context` and the statement outlive the task.
  [[nodiscard]] virtual Task<CqlResult<Response>> execute(const ExecutionContext& context) const = 0;
  // Null unless the statement can be a member of a batch.
  [[nodiscard]] virtual const ModificationPlan* find_modification() const { return nullptr; }

  StatementMetadata metadata;
  RequiredPermissions required_permissions;
};

// The overloads for each kind of statement throw CqlException, and leave metadata.variables empty.
std::unique_ptr<Statement> create_statement(Analyzer& analyzer, const ast::Select& syntax);
std::unique_ptr<Statement> create_statement(Analyzer& analyzer, const ast::Modification& syntax);
std::unique_ptr<Statement> create_statement(Analyzer& analyzer, const ast::Batch& syntax);
std::unique_ptr<Statement> create_statement(Analyzer& analyzer, const ast::Use& syntax);
std::unique_ptr<Statement> create_statement(Analyzer& analyzer, const ast::CreateKeyspace& syntax);
std::unique_ptr<Statement> create_statement(Analyzer& analyzer, const ast::AlterKeyspace& syntax);
std::unique_ptr<Statement> create_statement(Analyzer& analyzer, const ast::DropKeyspace& syntax);
std::unique_ptr<Statement> create_statement(Analyzer& analyzer, const ast::CreateTable& syntax);
std::unique_ptr<Statement> create_statement(Analyzer& analyzer, const ast::AlterTable& syntax);
std::unique_ptr<Statement> create_statement(Analyzer& analyzer, const ast::DropTable& syntax);
std::unique_ptr<Statement> create_statement(Analyzer& analyzer, const ast::Truncate& syntax);
std::unique_ptr<Statement> create_statement(Analyzer& analyzer, const ast::AlterColumns& syntax);
std::unique_ptr<Statement> create_statement(Analyzer& analyzer, const ast::CreateType& syntax);
std::unique_ptr<Statement> create_statement(Analyzer& analyzer, const ast::AlterType& syntax);
std::unique_ptr<Statement> create_statement(Analyzer& analyzer, const ast::DropType& syntax);
std::unique_ptr<Statement> create_statement(Analyzer& analyzer, const ast::Describe& syntax);
std::unique_ptr<Statement> create_statement(Analyzer& analyzer, const ast::RoleChange& syntax);
std::unique_ptr<Statement> create_statement(Analyzer& analyzer, const ast::RoleListing& syntax);

using StatementPointer = std::shared_ptr<const Statement>;

// Parses and analyzes `text`. Safe on arbitrary input.
[[nodiscard]] CqlResult<StatementPointer> compile_statement(Analyzer& analyzer, std::string_view text);

// Validates `bound` against the statement's variables, and puts named values into their order.
[[nodiscard]] CqlResult<> bind_values(const StatementMetadata& metadata, BoundValues& bound);

}  // namespace tabletdb::cql
