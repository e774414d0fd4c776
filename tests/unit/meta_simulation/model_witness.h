#pragma once

#include "protocol/depot_protocol.h"
#include "raft/witness_record.h"
#include "rpc/server.h"

namespace exnode::simulation {

/// The contents of a depot::WitnessFile, by set ID.
using WitnessRecords = std::map<uint64_t, pb::WitnessRecord>;

/// Makes the current process answer as a witness from `records`.
inline void serve_witness_records(rpc::Server& server, WitnessRecords& records) {
  server.add_handler(client::kDepotUpdateWitness,
                     [&records](const rpc::Identity&, const pb::WitnessRequest& request,
                                const Buffer&, rpc::Responder<pb::WitnessRecord> responder) {
                       if (!request.creates_record() && !records.contains(request.set_id()))
                         return responder.respond(make_error(ErrorCode::kNotFound, "no record"));
                       pb::WitnessRecord& record = records[request.set_id()];
                       record = raft::merge_records(record, request.record());
                       responder.respond(record);
                     });
}

}  // namespace exnode::simulation
