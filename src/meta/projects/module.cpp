#include "meta/projects/module.h"

#include "meta/projects/assignment.h"
#include "meta/projects/assignment_scanner.h"
#include "meta/projects/grant_service.h"
#include "meta/projects/project_table.h"

namespace exnode::meta {

void register_projects(Registry& registry) {
  register_project_table(registry);
  register_assignment(registry);
  register_assignment_scanner(registry);
  register_grant_service(registry);
}

}  // namespace exnode::meta
