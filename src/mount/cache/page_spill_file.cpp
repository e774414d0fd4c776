#include "mount/cache/page_spill_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>

#include "mount/cache/page_digest.h"

namespace exnode::mount {

Result<FileDescriptor> open_spill_file() {
  const char* directory = secure_getenv("TMPDIR");
  return open_file(directory != nullptr && *directory != '\0' ? directory : "/var/tmp",
                   O_TMPFILE | O_EXCL | O_RDWR);
}

uint64_t get_available_bytes(const FileDescriptor& file) {
  struct statvfs usage{};
  fstatvfs(file.get(), &usage);
  return usage.f_bavail * usage.f_frsize;
}

std::unique_ptr<PageSpillFile> PageSpillFile::create_file() {
  auto file = open_spill_file();
  if (file) return std::make_unique<PageSpillFile>(std::move(*file), sysconf(_SC_PHYS_PAGES));
  spdlog::warn("no temporary file for the page copies of large mappings; set TMPDIR: {}",
               file.error());
  return nullptr;
}

PageSpillFile::Groups::iterator PageSpillFile::remove_group(Groups::iterator entry) {
  const Group& group = entry->second;
  fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
            static_cast<off_t>(group.file_offset), static_cast<off_t>(group_size_));
  free_offsets_.push_back(group.file_offset);
  page_count_ -= group.stored_pages.count();
  eviction_queue_.erase(group.queue_position);
  return groups_.erase(entry);
}

PageSpillFile::Group& PageSpillFile::find_or_add_group(const GroupKey& key) {
  if (!eviction_queue_.empty() && eviction_queue_.back() == key) return groups_.at(key);
  const uint64_t available_count = page_count_ + get_available_bytes(file_) / get_page_size();
  while (!groups_.empty() &&
         page_count_ + kGroupPageCount > std::min(max_page_count_, available_count / 2)) {
    remove_group(groups_.find(eviction_queue_.front()));
  }
  if (free_offsets_.empty()) free_offsets_.push_back(groups_.size() * group_size_);
  const auto [entry, is_new] = groups_.try_emplace(key, Group{free_offsets_.back()});
  if (is_new) {
    free_offsets_.pop_back();
  } else {
    eviction_queue_.erase(entry->second.queue_position);
  }
  entry->second.queue_position = eviction_queue_.insert(eviction_queue_.end(), key);
  return entry->second;
}

void PageSpillFile::add_page(InodeId inode, uint64_t offset, std::string_view page) {
  if (page.find_first_not_of('\0') == std::string_view::npos) return;  // Its digest identifies it.
  const std::lock_guard lock(mutex_);
  Group& group = find_or_add_group({inode, offset / group_size_});
  const uint64_t position = offset % group_size_;
  if (!write_at(file_.get(), page, group.file_offset + position)) return;
  if (!group.stored_pages[position / get_page_size()]) ++page_count_;
  group.stored_pages.set(position / get_page_size());
}

Buffer PageSpillFile::find_page(InodeId inode, uint64_t offset, uint64_t digest) {
  Buffer page = Buffer::allocate(get_page_size());
  std::fill_n(page.data(), page.size(), 0);
  if (digest == compute_page_digest({})) return page;
  const std::lock_guard lock(mutex_);
  const auto entry = groups_.find({inode, offset / group_size_});
  const bool is_found = entry != groups_.end() &&
                        read_at(file_.get(), {page.data(), page.size()},
                                entry->second.file_offset + offset % group_size_) &&
                        compute_page_digest(page.get_view()) == digest;
  return is_found ? page : Buffer();
}

void PageSpillFile::remove_pages(InodeId inode) {
  const std::lock_guard lock(mutex_);
  auto entry = groups_.lower_bound({inode, 0});
  while (entry != groups_.end() && entry->first.first == inode) entry = remove_group(entry);
}

}  // namespace exnode::mount
