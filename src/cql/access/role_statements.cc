// CREATE, ALTER and DROP ROLE, GRANT and REVOKE.
#include "cql/access/role_statements.h"

#include "cql/access/role_edits.h"
#include "cql/execution/commit_guard.h"
#include "cql/execution/error_mapping.h"
#include "cql/execution/schema_synchronizer.h"
#include "runtime/password_hasher.h"

namespace tabletdb::cql {

namespace {

// The roles are one etcd value, and each change sends all of them to every shard.
constexpr std::size_t max_encoded_role_bytes = 128 * kibibyte;

std::unexpected<CqlError> map_error(Error error) {
  return std::unexpected(map_metadata_error(std::move(error)));
}

// `edit` throws CqlException.
Task<CqlResult<>> commit_role_edit(const ShardServices& services,
                                   std::function<void(topology::ClusterRecord&)> edit) {
  CqlResult<> edited;
  const auto update = [&](topology::ClusterRecord& cluster) {
    edited = catch_cql_error([&] {
      const std::size_t previous_bytes = encode(cluster.roles).size();
      edit(cluster);
      if (encode(cluster.roles).size() > std::max(previous_bytes, max_encoded_role_bytes)) {
        throw_invalid("The roles and their permissions would exceed the limit of {} bytes",
                      max_encoded_role_bytes);
      }
    });
    return edited.transform_error([](const CqlError&) { return Error{ErrorCode::invalid_argument}; });
  };
  const Result<> committed = co_await services.catalog.update_cluster(update, {});
  CO_RETURN_IF_ERROR(edited);
  if (!committed) {
    co_return map_error(committed.error());
  }
  co_await services.schema_synchronizer.publish_roles();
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
    CommitGuard guard(context, build_commit_scope(edit_));
    RoleEdit edit = edit_;
    if (edit.syntax.password) {
      Result<std::string> hash =
          co_await context.services.password_hasher->hash_password(*edit.syntax.password, context.stop);
      if (!hash) {
        co_return map_error(hash.error());
      }
      edit.password_hash = *std::move(hash);
    }
    const auto apply = [&](topology::ClusterRecord& cluster) {
      authorize_role_edit(cluster.roles, *context.principal, edit);
      apply_role_edit(cluster, edit);
    };
    CO_RETURN_IF_ERROR(co_await commit_role_edit(guard.get_services(), apply));
    co_return encode_void_result();
  }

 private:
  RoleEdit edit_;
};

}  // namespace

Task<CqlResult<>> update_permissions_after(const ExecutionContext& context, const SchemaChange& change) {
  if (context.principal == nullptr || change.user_type || change.kind == SchemaChangeKind::updated) {
    co_return {};
  }
  const auto reset = [&](topology::ClusterRecord& cluster) {
    reset_permissions(cluster.roles, {change.keyspace, change.table.value_or("")},
                      change.kind == SchemaChangeKind::created ? context.principal : nullptr);
  };
  topology::ClusterRecord preview{.roles = context.services.get_roles()};
  reset(preview);
  if (preview.roles == context.services.get_roles()) {
    co_return {};
  }
  co_return co_await commit_role_edit(context.services, reset);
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
