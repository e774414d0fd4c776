#pragma once

#include "client/file/write_back.h"
#include "unit/meta_simulation/model_client.h"

namespace exnode::simulation {

/// Runs the real client::WriteBack of a mount's files, in the role of client::FileWriter. Checks
/// that commits carry exactly the accepted writes, in order, and that each loss has a cause.
class ModelWriteBack : public ModelWriter {
 public:
  ModelWriteBack(Environment& environment, NodeId host);

  bool is_idle() const override;

 protected:
  using CommitCallback = std::function<void(const Result<pb::CommitWriteReply>&)>;

  /// Buffers a few random writes. `record` is a committed one of any age. The file stays open.
  void buffer_writes(const pb::Inode& record);
  virtual void send_commit(const pb::CommitWriteRequest& request, CommitCallback callback) = 0;

 private:
  using UploadTask = client::WriteBack::UploadTask;

  struct AcceptedWrite {
    std::optional<uint64_t> offset;
    std::string bytes;
    uint64_t end_sequence = 0;
  };
  struct File {
    File(InodeId id, client::WriteBack::Environment& environment)
        : inode(id), state(id, environment) {}

    const InodeId inode;
    client::WriteBack state;
    std::deque<AcceptedWrite> uncommitted_writes;
    bool is_retry_scheduled = false;
    bool has_lost_writes = false;
    std::map<const client::ByteMap*, PolicyId> upload_policies;  ///< Of each batch's last attempt.
    /// The oracle's count when the last commit was refused for its policy, if it was.
    std::optional<uint64_t> change_count_at_refusal;
    pb::Inode record_with_highest_epoch;
  };

  /// Returns `record`, unless Environment::orders_records_by_epoch prefers an earlier one.
  pb::Inode filter_record(File& file, const pb::Inode& record) const;
  void start_tasks(File& file);
  void fetch_policy(File& file, const UploadTask& task);
  void upload_batch(File& file, const UploadTask& task, PolicyId policy);
  /// `may_lose_batch` says whether the schedule so far would justify a loss.
  void finish_upload(File& file, const UploadTask& task, Result<client::Upload> upload,
                     bool may_lose_batch);
  void finish_commit(File& file, const pb::CommitWriteRequest& request,
                     const Result<pb::CommitWriteReply>& reply);
  void check_losses(File& file, const client::WriteBack::Effects& effects, bool is_loss_allowed);
  void check_policy_refusal(File& file, SegmentId segment);
  void check_committed_bytes(File& file, const pb::CommitWriteRequest& request);

  client::WriteBack::Environment write_back_;
  std::map<InodeId, File> files_;
};

}  // namespace exnode::simulation
