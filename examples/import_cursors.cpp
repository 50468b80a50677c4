// Turns the FILE.checkpoint that receive_file kept before 0.7.0 into the log in FILE.records. A program of
// your own imports its cursors with the same call.
#include <endian.h>
#include <ranpool/api/durable_application.h>

#include <fstream>
#include <iostream>

#include "receive_file.h"

int main(int argc, char** argv) try {
  if (argc != 3) throw ranpool::InputError("usage: import_cursors POOL_FOLDER FILE");
  const ranpool::Network network = ranpool::Pool(argv[1]).network();
  const std::string path = std::string(argv[2]) + ".checkpoint";
  std::ifstream file(path, std::ios::binary);
  if (!file) throw ranpool::InputError("cannot read " + path);
  const auto next = [&file] {
    std::uint64_t word = 0;
    file.read(reinterpret_cast<char*>(&word), sizeof word);
    return word;
  };

  const Progress got{next(), next(), next() & 1};
  std::vector<ranpool::upper::StoredCursor> cursors(network.users());
  for (ranpool::UserId user = 0; user < cursors.size(); ++user) cursors[user] = {user, next()};
  // The pool's own record followed, and began with its epoch. Before 0.4.0 there was none.
  if (!file || (file.peek() != EOF && static_cast<std::int64_t>(be64toh(next())) != network.epoch))
    throw ranpool::InputError(path + " is of another pool");

  ranpool::DurableApplication::import(std::string(argv[2]) + ".records", network, cursors, got.saved());
  std::filesystem::rename(path, path + ".imported");
  std::cerr << "import_cursors: " << cursors.size() << " cursors, and " << got.bytes
            << " bytes of the file\n";
} catch (const std::exception& error) {
  std::cerr << "import_cursors: " << error.what() << '\n';
  return 2;
}
