// Two runs of upper-0 on one Pool. The first ends once it is told of a change, and the second begins at a
// line of input.
#include <iostream>

#include "api/pool.h"
#include "support/memory_application.h"

int main(int argc, char** argv) try {
  if (argc != 4) throw ranpool::InputError("usage: faults_two_runs FOLDER KEYS STATE");
  const ranpool::Pool pool(argv[1]);
  ranpool::fake::MemoryApplication application;
  std::stop_source first;
  ranpool::AttachOptions options{.stop = first.get_token(), .keys = argv[2], .state = argv[3]};
  options.on_network = [&](const ranpool::Network& network) {
    std::cerr << "told of " << network.carrier_prbs.at(0) << " PRBs\n";
    first.request_stop();
  };
  pool.run_upper(0, application, options);
  std::cerr << "the first run has ended\n";
  std::cin.get();
  options.stop = {};
  pool.run_upper(0, application, options);
} catch (const std::exception& error) {
  std::cerr << "threw: " << error.what() << '\n';
  return 1;
}
