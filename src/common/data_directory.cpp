#include "common/data_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

namespace exnode {

Result<FileDescriptor> lock_data_directory(const std::filesystem::path& directory) {
  TRY(exnode::create_directories(directory));
  FileDescriptor lock = TRY(open_file(directory, O_RDONLY | O_DIRECTORY));
  struct stat status{};
  if (fstat(lock.get(), &status) != 0) return make_system_error("stat", directory.native());
  if (status.st_uid != geteuid()) {
    return make_error(ErrorCode::kPermissionDenied,
                      "data_dir {} belongs to user {}, but this process runs as user {}",
                      directory.native(), status.st_uid, geteuid());
  }
  if (flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) return make_system_error("lock", directory.native());
    return make_error(ErrorCode::kBusy, "another process uses data_dir {}", directory.native());
  }
  if ((status.st_mode & (S_IRWXG | S_IRWXO)) != 0 && fchmod(lock.get(), S_IRWXU) != 0) {
    return make_system_error("restrict access to", directory.native());
  }
  return lock;
}

}  // namespace exnode
