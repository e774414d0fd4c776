#include "meta/store/rocks_environment.h"

#include <rocksdb/file_system.h>
#include <spdlog/spdlog.h>

#include "common/error.h"

namespace exnode::meta {
namespace {

using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;

IOStatus exit_on_error(IOStatus status) {
  if (!status.ok()) exit_on_storage_failure(status.ToString());
  return status;
}

class FailStopFile final : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  using FSWritableFileOwnerWrapper::FSWritableFileOwnerWrapper;

  IOStatus Append(const rocksdb::Slice& data, const IOOptions& options,
                  IODebugContext* debug) override {
    return exit_on_error(target()->Append(data, options, debug));
  }
  IOStatus Append(const rocksdb::Slice& data, const IOOptions& options,
                  const rocksdb::DataVerificationInfo& checksum, IODebugContext* debug) override {
    return exit_on_error(target()->Append(data, options, checksum, debug));
  }
  IOStatus Sync(const IOOptions& options, IODebugContext* debug) override {
    return exit_on_error(target()->Sync(options, debug));
  }
  IOStatus Fsync(const IOOptions& options, IODebugContext* debug) override {
    return exit_on_error(target()->Fsync(options, debug));
  }
  IOStatus RangeSync(uint64_t offset, uint64_t size, const IOOptions& options,
                     IODebugContext* debug) override {
    return exit_on_error(target()->RangeSync(offset, size, options, debug));
  }
};

class FailStopFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  FailStopFileSystem() : FileSystemWrapper(rocksdb::FileSystem::Default()) {}

  const char* Name() const override { return "FailStopFileSystem"; }

  IOStatus NewWritableFile(const std::string& name, const rocksdb::FileOptions& options,
                           std::unique_ptr<rocksdb::FSWritableFile>* file,
                           IODebugContext* debug) override {
    IOStatus status = target()->NewWritableFile(name, options, file, debug);
    if (status.ok()) *file = std::make_unique<FailStopFile>(std::move(*file));
    return status;
  }
};

class ForwardingLogger final : public rocksdb::Logger {
 public:
  ForwardingLogger() : Logger(rocksdb::WARN_LEVEL) {}

  using Logger::Logv;
  void Logv(const char* format, va_list arguments) override {
    std::array<char, 1024> text{};
    vsnprintf(text.data(), text.size(), format, arguments);
    spdlog::warn("rocksdb: {}", text.data());
  }
  void LogHeader(const char* /*format*/, va_list /*arguments*/) override {}
};

}  // namespace

void set_rocks_environment(rocksdb::DBOptions& options) {
  // Never destroyed, like the default environment, whose threads may outlive main().
  static rocksdb::Env* const environment =
      rocksdb::NewCompositeEnv(std::make_shared<FailStopFileSystem>()).release();
  options.env = environment;
  options.info_log = std::make_shared<ForwardingLogger>();
}

}  // namespace exnode::meta
