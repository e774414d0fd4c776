#include "meta/work/queues/task_table.h"

#include "meta/work/keys.h"

namespace exnode::meta {
namespace {

Key make_task_key(uint64_t queue, InodeId inode) {
  return make_work_key(WorkTable::kTasks, {queue, inode});
}

Key make_page_key(uint64_t queue, InodeId page_start) {
  return make_work_key(WorkTable::kTaskPages, {queue, page_start});
}

DecodedTaskPage decode_page(std::string_view bytes) {
  const auto record = parse_record<pb::TaskPage>(bytes);
  DecodedTaskPage page;
  uint64_t generation = 0;
  for (int index = 0; index < record.ends_size(); ++index) {
    generation += record.generation_deltas(index);
    page.entries[static_cast<uint8_t>(record.inode_indexes()[index])] = {
        generation, record.ends(index), record.ends(index) - record.hole_lengths(index)};
  }
  return page;
}

pb::TaskPage encode_page(const DecodedTaskPage& page) {
  pb::TaskPage record;
  uint64_t generation = 0;
  for (size_t index = 0; index < kInodesPerPage; ++index) {
    const DecodedTaskPage::Entry& entry = page.entries[index];
    if (entry.generation == 0) continue;
    record.mutable_inode_indexes()->push_back(static_cast<char>(index));
    record.add_generation_deltas(
        static_cast<int64_t>(entry.generation - std::exchange(generation, entry.generation)));
    record.add_ends(entry.end);
    record.add_hole_lengths(entry.end - entry.counted_bytes);
  }
  return record;
}

DecodedTaskPage load_page(const Reader& store, uint64_t queue, InodeId page_start) {
  return decode_page(store.get(make_page_key(queue, page_start)).value_or(""));
}

std::optional<pb::Task> make_task(const DecodedTaskPage::Entry& entry) {
  std::optional<pb::Task> task;
  if (entry.generation == 0) return task;
  task.emplace().set_generation(entry.generation);
  task->set_end(entry.end);
  task->set_counted_bytes(entry.counted_bytes);
  return task;
}

}  // namespace

std::optional<pb::Task> TaskReader::find_task(InodeId inode) {
  if (!has_pages_) return store_.load<pb::Task>(make_task_key(queue_, inode));
  if (std::exchange(page_start_, get_page_start(inode)) != get_page_start(inode)) {
    page_ = load_page(store_, queue_, get_page_start(inode));
  }
  return make_task(page_.entries[get_index_in_page(inode)]);
}

void TaskReader::scan_tasks(InodeId start, Visitor visitor) const {
  if (!has_pages_) {
    return store_.scan(make_work_key(WorkTable::kTasks, {queue_}), make_task_key(queue_, start),
                       [&](std::string_view key, std::string_view value) {
                         return visitor(get_key_number(key, 1), parse_record<pb::Task>(value));
                       });
  }
  std::vector<std::pair<InodeId, DecodedTaskPage::Entry>> block;
  const auto visit_block = [&] {
    std::ranges::sort(block, {}, [](const auto& entry) { return entry.first; });
    const bool continues = std::ranges::all_of(
        block, [&](const auto& entry) { return visitor(entry.first, *make_task(entry.second)); });
    block.clear();
    return continues;
  };
  const auto add_page = [&](std::string_view key, std::string_view value) {
    InodeId inode = get_key_number(key, 1);
    if (!block.empty() && block.front().first < get_block_start(inode) && !visit_block())
      return false;
    for (const DecodedTaskPage::Entry& entry : decode_page(value).entries) {
      if (entry.generation != 0 && inode >= start) block.emplace_back(inode, entry);
      inode += kInodeIdStride;
    }
    return true;
  };
  store_.scan(make_work_key(WorkTable::kTaskPages, {queue_}),
              make_page_key(queue_, get_block_start(start)), add_page);
  visit_block();
}

DecodedTaskPage::Entry& TaskEditor::load_entry(const pb::WorkQueue& queue, InodeId inode) {
  const std::pair key(queue.id(), get_page_start(inode));
  auto page = pages_.find(key);
  if (page == pages_.end())
    page = pages_.emplace(key, load_page(store_, key.first, key.second)).first;
  return page->second.entries[get_index_in_page(inode)];
}

std::optional<pb::Task> TaskEditor::find_task(const pb::WorkQueue& queue, InodeId inode) {
  return queue.has_task_pages() ? make_task(load_entry(queue, inode))
                                : store_.load<pb::Task>(make_task_key(queue.id(), inode));
}

void TaskEditor::store_task(const pb::WorkQueue& queue, InodeId inode, const pb::Task& task) {
  if (!queue.has_task_pages()) return store_.store(make_task_key(queue.id(), inode), task);
  CHECK(task.generation() != 0);
  load_entry(queue, inode) = {task.generation(), task.end(), task.counted_bytes()};
}

void TaskEditor::erase_task(const pb::WorkQueue& queue, InodeId inode) {
  if (!queue.has_task_pages()) return store_.erase(make_task_key(queue.id(), inode));
  load_entry(queue, inode) = {};
}

void TaskEditor::flush() {
  for (const auto& [position, page] : std::exchange(pages_, {})) {
    const Key key = make_page_key(position.first, position.second);
    const pb::TaskPage record = encode_page(page);
    record.ends().empty() ? store_.erase(key) : store_.store(key, record);
  }
}

}  // namespace exnode::meta
