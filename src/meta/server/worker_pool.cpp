#include "meta/server/worker_pool.h"

#include <asio/post.hpp>
#include <asio/strand.hpp>
#include <asio/thread_pool.hpp>

namespace exnode::meta {

struct WorkerPool::Threads : asio::thread_pool {
  using asio::thread_pool::thread_pool;
};

WorkerPool::WorkerPool(size_t thread_count) : threads_(std::make_unique<Threads>(thread_count)) {}

WorkerPool::~WorkerPool() = default;

WorkerPool::Strand WorkerPool::create_strand() {
  return [strand = asio::make_strand(threads_->get_executor())](Task task) {
    asio::post(strand, std::move(task));
  };
}

void WorkerPool::join() { threads_->join(); }

}  // namespace exnode::meta
