// CREATE, ALTER and DROP ROLE, GRANT and REVOKE.
#include "cql/access/role_statements.h"

#include "cql/access/role_edits.h"
#include "cql/execution/commit_guard.h"
#include "cql/execution/error_mapping.h"
#include "cql/execution/schema_publisher.h"
#include "cql/system/system_tables.h"
#include "runtime/password_hasher.h"

namespace tabletdb::cql {

namespace {

// The roles are one etcd value, and each change sends all of them to every shard.
constexpr std::size_t max_encoded_role_bytes = 128 * kibibyte;
constexpr Duration role_lock_timeout = 30s;

std::unexpected<CqlError> map_error(Error error) {
  return std::unexpected(map_metadata_error(std::move(error)));
}

// `edit` throws CqlException.
CqlResult<> edit_roles(topology::ClusterRecord& cluster,
                       const std::function<void(topology::ClusterRecord&)>& edit) {
  return catch_cql_error([&] {
    const std::size_t previous_bytes = encode(cluster.roles).size();
    edit(cluster);
    if (encode(cluster.roles).size() > std::max(previous_bytes, max_encoded_role_bytes)) {
      throw_invalid("The roles and their permissions would exceed the limit of {} bytes",
                    max_encoded_role_bytes);
    }
  });
}

// A permission that is granted after the drop of its resource would pass to a restored one.
Task<Result<>> require_granted_resource(topology::TransactionBuilder& transaction, const RoleEdit& edit) {
  const DataResource& resource = edit.resource;
  if (edit.syntax.kind != ast::RoleChange::Kind::grant_permissions || resource.keyspace.empty() ||
      is_system_keyspace(resource.keyspace)) {
    co_return {};
  }
  CO_ASSIGN_OR_RETURN(const auto keyspace,
                      co_await transaction.read<topology::KeyspaceRecord>(
                          topology::format_key(topology::keyspace_prefix, resource.keyspace)));
  bool exists = keyspace && !keyspace->is_dropped;
  if (exists && !resource.table.empty()) {
    CO_ASSIGN_OR_RETURN(const auto table, co_await transaction.read<TableId>(topology::format_table_name_key(
                                              resource.keyspace, resource.table)));
    exists = table.has_value();
  }
  if (!exists) {
    co_return make_error(ErrorCode::invalid_argument, "{} does not exist", format_resource(resource));
  }
  co_return {};
}

Task<CqlResult<>> commit_role_edit(const CommitGuard& guard,
                                   std::function<void(topology::ClusterRecord&)> edit) {
  CqlResult<> edited;
  const auto update = [&](topology::ClusterRecord& cluster) {
    edited = edit_roles(cluster, [&](topology::ClusterRecord& record) {
      // The promoted cluster would keep a right that is revoked here.
      if (record.is_fenced || guard.get_services().is_fenced()) {
        throw_invalid(
            "This cluster is fenced, because its standby was promoted. It refuses changes of roles until "
            "`tabletdb backup continuous disable`");
      }
      edit(record);
    });
    return edited.transform_error([](const CqlError&) { return Error{ErrorCode::invalid_argument}; });
  };
  const Result<> committed = co_await guard.get_services().catalog.update_cluster(update, {});
  CO_RETURN_IF_ERROR(edited);
  if (!committed) {
    co_return map_error(guard.apply_outcome(committed.error()));
  }
  co_return {};
}

// A node that misses an edit goes on with the old roles, so one that can take a right away needs every node.
Task<CqlResult<>> publish_role_edit(SchemaPublisher& publisher, ast::RoleChange::Kind kind) {
  using Kind = ast::RoleChange::Kind;
  if (kind == Kind::create || kind == Kind::grant_role || kind == Kind::grant_permissions) {
    co_await publisher.publish_roles();
    co_return {};
  }
  if (const Result<> confirmed = co_await publisher.confirm_roles(); !confirmed) {
    co_return map_error(
        {ErrorCode::timeout,
         "The change is stored and applies on the nodes that answer, but " + confirmed.error().message});
  }
  co_return {};
}

CommitScope build_commit_scope(const RoleEdit& edit) {
  CommitScope scope{list_scope_objects(edit.resource)};
  scope.objects.push_back(fmt::format("<role {}>", edit.syntax.role));
  if (edit.syntax.resource) {
    scope.properties = {"the permissions on " + format_resource(edit.resource)};
  } else if (!edit.syntax.granted_role.empty()) {
    scope.properties = {fmt::format("the membership in <role {}>", edit.syntax.granted_role)};
  } else if (edit.syntax.kind == ast::RoleChange::Kind::alter) {
    scope.properties = {"the options"};
  }
  return scope;
}

class RoleStatement final : public Statement {
 public:
  explicit RoleStatement(RoleEdit edit) : edit_(std::move(edit)) {}

  Task<CqlResult<Response>> execute(const ExecutionContext& context) const override {
    // A refused statement costs no hash and no etcd request. The transaction checks the stored roles.
    CO_RETURN_IF_ERROR(catch_cql_error(
        [&] { authorize_role_edit(context.services.get_roles(), get_principal(context), edit_); }));
    CommitGuard guard(context, build_commit_scope(edit_), [&](topology::TransactionBuilder& transaction) {
      return require_granted_resource(transaction, edit_);
    });
    RoleStatementLocks& locks = context.services.role_locks;
    Semaphore& lock = is_superuser(context.services.get_roles(), context.principal->role) ? locks.superusers
                                                                                          : locks.other_roles;
    RoleEdit edit = edit_;
    if (edit.syntax.password) {
      Result<std::string> hash =
          co_await context.services.password_hasher->hash_password(*edit.syntax.password, context.stop);
      if (!hash) {
        co_return map_error(mark_not_applied(hash.error()));
      }
      edit.password_hash = *std::move(hash);
    }
    const Result<Semaphore::Permit> permit = co_await lock.acquire(
        1, context.stop, context.services.runtime.executor.get_deadline(role_lock_timeout));
    if (!permit) {
      co_return make_cql_error(CqlErrorCode::overloaded,
                               "The statement was not run: {} role statements are waiting",
                               lock.get_waiter_count() + 1);
    }
    const auto apply = [&](topology::ClusterRecord& cluster) {
      authorize_role_edit(cluster.roles, *context.principal, edit);
      apply_role_edit(cluster, edit);
    };
    const CqlResult<> committed = co_await commit_role_edit(guard, apply);
    if (!committed && guard.is_rejected()) {
      co_return std::unexpected(guard.reject_statement());
    }
    CO_RETURN_IF_ERROR(committed);
    CO_RETURN_IF_ERROR(co_await publish_role_edit(context.services.schema_publisher, edit.syntax.kind));
    co_return encode_void_result();
  }

 private:
  RoleEdit edit_;
};

}  // namespace

Task<Result<bool>> write_permission_reset(topology::TransactionBuilder& transaction,
                                          const Principal* principal, const SchemaChange& change) {
  if (principal == nullptr || change.user_type || change.kind == SchemaChangeKind::updated) {
    co_return false;
  }
  const std::string key(topology::cluster_key);
  CO_ASSIGN_OR_RETURN(const auto stored, co_await transaction.read<topology::ClusterRecord>(key));
  if (!stored) {
    co_return make_error(ErrorCode::unavailable, "etcd has no cluster record");
  }
  topology::ClusterRecord cluster = *stored;
  const CqlResult<> edited = edit_roles(cluster, [&](topology::ClusterRecord& record) {
    reset_permissions(record.roles, {change.keyspace, change.table.value_or("")},
                      change.kind == SchemaChangeKind::created ? principal : nullptr);
  });
  if (!edited) {
    co_return make_error(ErrorCode::invalid_argument, "{}", edited.error().message);
  }
  if (cluster == *stored) {
    co_return false;
  }
  ++cluster.version;
  transaction.write(topology::encode_entry(key, cluster));
  co_return true;
}

const Principal& get_principal(const ExecutionContext& context) {
  if (context.principal == nullptr) {
    throw_invalid("Unsupported on a node that was started without --secrets: roles and permissions");
  }
  return *context.principal;
}

DataResource resolve_resource(Analyzer& analyzer, const std::optional<ast::Resource>& syntax) {
  if (!syntax) {
    return {};
  }
  DataResource resource{analyzer.resolve_keyspace_name(*syntax), syntax->name};
  if (!resource.table.empty()) {
    std::ignore = analyzer.resolve_table(*syntax);
  } else if (!resource.keyspace.empty()) {
    analyzer.check_keyspace_exists(resource.keyspace);
  }
  return resource;
}

std::unique_ptr<Statement> create_statement(Analyzer& analyzer, const ast::RoleChange& syntax) {
  RoleEdit edit{syntax, resolve_resource(analyzer, syntax.resource)};
  if ((edit.get_permissions() & ~get_applicable_permissions(edit.resource)) != 0) {
    throw_invalid("The CREATE permission does not apply to {}", format_resource(edit.resource));
  }
  return std::make_unique<RoleStatement>(std::move(edit));
}

}  // namespace tabletdb::cql
