// The `pomona` command.
#include "cli/common/application.h"

int main(int argument_count, char** arguments) {
  pomona::Application application;
  return application.run(argument_count, arguments);
}
