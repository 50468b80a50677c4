#include <benchmark/benchmark.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>

#include "history/file.h"
#include "history/ring.h"

// Three ways to record events that survive SIGKILL, by what the slot path pays for each event.
namespace ranpool::history {
namespace {

constexpr int kEvents = 2'000'000;
constexpr std::size_t kBytes = std::size_t{64} << 20;

class Baseline : public StreamRecorder {
 public:
  std::uint64_t count() const override { return 0; }
  void set_last_act(Nanos /*time*/) override {}
};

class WritingRecorder final : public Baseline {
  void append(Bytes record) override {
    file_.write(at_, record);
    at_ += record.size();
  }
  File file_ = File::temporary();
  std::size_t at_ = 0;
};

/// `kBytes` of shared memory, or of a nameless file on disk.
class Mapping {
 public:
  explicit Mapping(bool on_disk) {
    const int file = on_disk
                         ? ::open(std::filesystem::temp_directory_path().c_str(), O_TMPFILE | O_RDWR, 0600)
                         : ::memfd_create("ring", 0);
    const std::size_t size = Ring::bytes_for(kBytes);
    void* start = ::ftruncate(file, size) == 0
                      ? ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0)
                      : MAP_FAILED;
    ::close(file);
    if (start == MAP_FAILED) throw std::runtime_error("cannot map memory");
    bytes = {static_cast<std::uint8_t*>(start), size};
  }
  Mapping(const Mapping&) = delete;
  Mapping& operator=(const Mapping&) = delete;
  ~Mapping() { ::munmap(bytes.data(), bytes.size()); }

  MutableBytes bytes;
};

void measure(benchmark::State& state, Recorder& recorder) {
  std::vector<Nanos> times(kEvents);
  Seq seq = 0;
  auto before = std::chrono::steady_clock::now();
  for ([[maybe_unused]] auto event : state) {
    recorder.record(Hold{77, seq, seq, millis(5000)});
    const auto after = std::chrono::steady_clock::now();
    times[seq++] = std::chrono::nanoseconds(after - before).count();
    before = after;
  }
  std::ranges::sort(times);
  state.counters["p50_ns"] = times[kEvents / 2];
  state.counters["p999_ns"] = times[kEvents - kEvents / 1000];
  state.counters["p9999_ns"] = times[kEvents - kEvents / 10'000];
}

void BM_Ring(benchmark::State& state, bool on_disk) {
  const Mapping memory(on_disk);
  RingRecorder recorder(Ring(memory.bytes), 1);
  measure(state, recorder);
}
BENCHMARK_CAPTURE(BM_Ring, shared_memory, false)->Iterations(kEvents);
BENCHMARK_CAPTURE(BM_Ring, mapped_file, true)->Iterations(kEvents);

void BM_WriteEachEvent(benchmark::State& state) {
  WritingRecorder recorder;
  measure(state, recorder);
}
BENCHMARK(BM_WriteEachEvent)->Iterations(kEvents);

}  // namespace
}  // namespace ranpool::history
