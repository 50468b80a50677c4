#include "ops/monitor.h"

#include <spdlog/logger.h>
#include <spdlog/sinks/basic_file_sink.h>
#include <unistd.h>

#include <future>

#include "ops/queued_sink.h"

namespace ranpool::ops {
namespace {

std::shared_ptr<spdlog::logger> make_logger(const std::filesystem::path& file) {
  spdlog::sink_ptr sink;
  if (file.empty()) {
    sink = make_queued_sink(STDERR_FILENO);
  } else {
    sink = std::make_shared<spdlog::sinks::basic_file_sink_mt>(file.string());
  }
  auto logger = std::make_shared<spdlog::logger>("ranpool", std::move(sink));
  logger->set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %l %v", spdlog::pattern_time_type::utc);
  logger->flush_on(spdlog::level::info);
  return logger;
}

}  // namespace

Monitor::Monitor(const protocol::Settings& settings, const std::vector<Watched>& nodes,
                 const Options& options)
    : logger_(make_logger(options.log_file)),
      metrics_(serve(nodes, options)),
      notices_(settings, nodes),
      logging_([this, news = options.news](bool last) {
        for (const auto& [is_trouble, text] :
             news != nullptr ? news->take() : std::vector<live::News::Line>{})
          log(is_trouble ? spdlog::level::err : spdlog::level::info, text);
        for (const Notice& notice : notices_.look(last)) log(notice.level, notice.text);
        if (!last) listen_again();
      }) {}

std::unique_ptr<MetricsServer> Monitor::serve(const std::vector<Watched>& nodes,
                                              const Options& options) const {
  if (!options.metrics_port) return nullptr;
  auto server = std::make_unique<MetricsServer>(live::Address{options.metrics_host, *options.metrics_port},
                                                nodes, options.health);
  try {
    // On a thread of its own, whose low priority the server's thread inherits.
    std::async(std::launch::async, [&] {
      live::yield_to_others(Chore::kNiceness);
      server->listen();
    }).get();
  } catch (const std::runtime_error& error) {
    if (!options.waits_for_metrics_port) throw;
    log(spdlog::level::err, std::string(error.what()) + " Trying again once a second");
  }
  return server;
}

void Monitor::listen_again() const {
  if (!metrics_ || metrics_->is_listening()) return;
  try {
    metrics_->listen();
    log(spdlog::level::info, "serves metrics on " + metrics_->address().text());
  } catch (const std::runtime_error&) {
    // It was logged at the start.
  }
}

void Monitor::log(spdlog::level::level_enum level, std::string_view text) const { logger_->log(level, text); }

}  // namespace ranpool::ops
