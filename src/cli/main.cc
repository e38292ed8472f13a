// The `pomona` command.
#include "cli/common/application.h"
#include "cli/deployment/deployment_commands.h"
#include "cli/manual/manual_commands.h"
#include "cli/network/network_commands.h"
#include "cli/planning/planning_commands.h"
#include "cli/records/record_commands.h"
#include "cli/testbed/testbed_commands.h"
#include "cli/tunnel/tunnel_commands.h"

int main(int argument_count, char** arguments) {
  pomona::Application application;
  pomona::add_tunnel_add_command(application);
  pomona::add_tunnel_change_commands(application);
  pomona::add_tunnel_query_commands(application);
  pomona::add_status_command(application);
  pomona::add_link_command(application);
  pomona::add_route_command(application);
  pomona::add_database_commands(application);
  pomona::add_events_command(application);
  pomona::add_outages_command(application);
  pomona::add_availability_command(application);
  pomona::add_changes_command(application);
  pomona::add_drain_commands(application);
  pomona::add_lab_commands(application);
  pomona::add_config_command(application);
  pomona::add_replica_commands(application);
  pomona::add_restart_command(application);
  pomona::add_sim_commands(application);
  pomona::add_check_command(application);
  pomona::add_workload_command(application);
  pomona::add_ring_command(application);
  pomona::add_import_command(application);
  pomona::add_apply_commands(application);
  pomona::add_export_command(application);
  pomona::add_plan_command(application);
  pomona::add_capacity_command(application);
  pomona::add_dashboard_command(application);
  pomona::add_forward_command(application);
  pomona::add_man_pages_command(application);
  pomona::add_complete_command(application);
  return application.run(argument_count, arguments);
}
