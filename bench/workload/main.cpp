// Writes a data set, runs checked jobs on it and verifies it, on any POSIX file system. Reads one
// JSON command from each line of standard input and answers each with one line; bench/jobs.py
// drives it.

#include <iostream>

#include "workload/open_loop.h"

namespace exnode::workload {
namespace {

using nlohmann::json;

class Workload {
 public:
  Result<json> execute_command(const json& command) {
    const std::string name = command.at("command");
    if (name == "write") return write_files(command);
    if (name == "start" && data_set_) return start_jobs(command.at("rates"));
    if (name == "verify" && data_set_) return verify_files();
    if (name == "stop" && open_loop_)
      return std::exchange(open_loop_, nullptr)->collect_summaries();
    if (name == "collect" && open_loop_) return std::exchange(open_loop_, nullptr)->collect_calls();
    if (name == "label" && open_loop_) {
      open_loop_->set_label(command.at("label"));
      return json::object();
    }
    return make_error(ErrorCode::kInvalidArgument, "command '{}' is unknown or out of order", name);
  }

 private:
  Result<json> write_files(const json& command) {
    for (const std::string root : command.at("roots")) roots_.emplace_back(root);
    seed_ = command.at("seed");
    data_set_.emplace(DataSetOptions{
        seed_, command.at("file_count"), command.at("total_bytes"), command.at("is_heavy_tailed"),
        command.at("max_file_bytes"), command.value("tree_count", 0U),
        command.value("is_interleaved", false), command.value("overwritten_fraction", 0.0)});
    const std::string status_path = command.value("status_path", "");
    if (status_path.empty()) {
      TRY(data_set_->write_files({&roots_.at(0), 1}));
    } else if (std::filesystem::exists(status_path)) {
      TRY(data_set_->load_statuses(status_path));
    } else {
      TRY(data_set_->write_files(roots_));
      TRY(data_set_->save_statuses(status_path));
    }
    return json::object();
  }

  Result<json> start_jobs(const std::map<std::string, double>& rates) {
    for (const auto& [name, rate] : rates) {
      if (JobOperations::find_operation(name) == nullptr || rate <= 0) {
        return make_error(ErrorCode::kInvalidArgument, "bad class '{}' or rate={}", name, rate);
      }
    }
    if (!operations_) TRY(operations_.emplace(*data_set_, roots_).open_files());
    for (const auto& [name, rate] : rates) {
      if (operations_->lacks_files_for(name)) {
        return make_error(ErrorCode::kInvalidArgument, "class '{}' needs a file of 4096 bytes",
                          name);
      }
    }
    open_loop_ = std::make_unique<OpenLoop>(*operations_, rates, seed_ += 1000);
    return json::object();
  }

  Result<json> verify_files() {
    if (operations_) TRY(operations_->verify_created_files());
    return json{{"verified_bytes", TRY(data_set_->verify_files(roots_.back()))}};
  }

  uint64_t seed_ = 0;
  std::vector<std::filesystem::path> roots_;
  std::optional<DataSet> data_set_;
  std::optional<JobOperations> operations_;
  std::unique_ptr<OpenLoop> open_loop_;
};

}  // namespace
}  // namespace exnode::workload

int main() {
  exnode::workload::Workload workload;
  for (std::string line; std::getline(std::cin, line);) {
    const auto reply = workload.execute_command(nlohmann::json::parse(line));
    std::cout << (reply ? *reply : nlohmann::json{{"error", reply.error().message}}) << '\n'
              << std::flush;
  }
}
