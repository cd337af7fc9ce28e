#include "cql/access/required_permissions.h"

#include "cql/system/system_tables.h"

namespace tabletdb::cql {

namespace {

// Has no default case, so a new kind of statement does not compile until it names its permissions.
struct PermissionCollector {
  void operator()(const ast::Select& syntax) { require_on_table(Permission::select, syntax.table); }
  void operator()(const ast::Modification& syntax) {
    require_on_table(Permission::modify, syntax.table);
    if (syntax.is_conditional()) {
      require_on_table(Permission::select, syntax.table);
    }
  }
  void operator()(const ast::Truncate& syntax) { require_on_table(Permission::modify, syntax.table); }
  void operator()(const ast::Batch& syntax) {
    for (const ast::Modification& modification : syntax.modifications) {
      (*this)(modification);
    }
  }
  void operator()(const ast::CreateKeyspace& /*syntax*/) { require_permission(Permission::create, {}); }
  void operator()(const ast::AlterKeyspace& syntax) { require_permission(Permission::alter, {syntax.name}); }
  void operator()(const ast::DropKeyspace& syntax) { require_permission(Permission::drop, {syntax.name}); }
  void operator()(const ast::CreateTable& syntax) { require_on_keyspace(Permission::create, syntax.table); }
  void operator()(const ast::AlterTable& syntax) { require_on_table(Permission::alter, syntax.table); }
  void operator()(const ast::AlterColumns& syntax) { require_on_table(Permission::alter, syntax.table); }
  void operator()(const ast::DropTable& syntax) { require_on_table(Permission::drop, syntax.table); }
  void operator()(const ast::CreateType& syntax) { require_on_keyspace(Permission::create, syntax.type); }
  void operator()(const ast::AlterType& syntax) { require_on_keyspace(Permission::alter, syntax.type); }
  void operator()(const ast::DropType& syntax) { require_on_keyspace(Permission::drop, syntax.type); }
  void operator()(const ast::Use& /*syntax*/) {}
  void operator()(const ast::Describe& /*syntax*/) {}
  // These two check the principal when they run.
  void operator()(const ast::RoleChange& /*syntax*/) {}
  void operator()(const ast::RoleListing& /*syntax*/) {}

  void require_permission(Permission permission, const DataResource& resource) {
    required[resource] |= std::to_underlying(permission);
  }
  void require_on_keyspace(Permission permission, const ast::QualifiedName& name) {
    require_permission(permission, {analyzer.resolve_keyspace_name(name)});
  }
  // Every driver reads the system tables when it connects.
  void require_on_table(Permission permission, const ast::QualifiedName& name) {
    const std::string keyspace = analyzer.resolve_keyspace_name(name);
    if (permission != Permission::select || !is_system_keyspace(keyspace)) {
      require_permission(permission, {keyspace, name.name});
    }
  }

  Analyzer& analyzer;
  RequiredPermissions required;
};

}  // namespace

RequiredPermissions list_required_permissions(Analyzer& analyzer, const ast::Statement& syntax) {
  PermissionCollector collector{analyzer};
  std::visit(collector, syntax);
  return std::move(collector.required);
}

}  // namespace tabletdb::cql
