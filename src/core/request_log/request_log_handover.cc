// What a process knows of its copies beyond their stored state. See docs/protocol/restart.md.
#include "core/request_log/log_owner.h"
#include "core/request_log/replica_host.h"
#include "core/request_log/request_log.h"
#include "core/wire/handover.pb.h"

namespace pomona {
namespace {

void encode_copy(const LogHeader& header, wire::HandoverCopy& encoded) {
  encoded.set_promised_epoch(header.promised_epoch);
  encoded.set_epoch(header.position.epoch);
  encoded.set_index(header.position.index);
  encoded.set_digest(header.digest);
}

bool is_same_copy(const LogHeader& header, const wire::HandoverCopy& encoded) {
  return header.has_state() && header.promised_epoch == encoded.promised_epoch() &&
         header.position == LogPosition{encoded.epoch(), encoded.index()} &&
         header.digest == encoded.digest();
}

}  // namespace

bool RequestLog::is_changing_replicas() const {
  return owner_->is_changing_replicas();
}

bool RequestLog::is_settled() const {
  return owner_->is_settled();
}

void RequestLog::export_copies(wire::Handover& handover) const {
  if (is_settled() && !is_changing_replicas() && !find_read_error()) {
    encode_copy(owner_->get_copy().get_header(), *handover.mutable_own_copy());
  }
  replica_host_->export_copies(handover);
}

void RequestLog::import_copies(const wire::Handover& handover) {
  // Only a ready router restarts, but one of release 0.3.0 hands over no `own_copy`.
  owner_->get_catch_up().skip_census();
  if (is_same_copy(owner_->get_copy().get_header(), handover.own_copy())) {
    owner_->resume_ready();
  }
  replica_host_->import_copies(handover);
}

bool LogOwner::is_changing_replicas() const {
  return !std::holds_alternative<ReplicaMembership::Stable>(membership_.get_state()) ||
         catch_up_.is_change_unconfirmed();
}

bool LogOwner::is_settled() const {
  return catch_up_.is_established() && unwritten_updates_.empty() && own_copy_.get_uncommitted_count() == 0;
}

void LogOwner::resume_ready() {
  own_copy_.commit_updates(own_copy_.get_header().position.index);
  catch_up_.resume_ready();
}

void ReplicaHost::export_copies(wire::Handover& handover) const {
  for (const auto& [owner, hosted] : copies_) {
    if (hosted.is_caught_up) {
      wire::HandoverCopy& encoded = *handover.add_caught_up_copies();
      encoded.set_owner(owner);
      encode_copy(hosted.copy.header, encoded);
    }
  }
}

void ReplicaHost::import_copies(const wire::Handover& handover) {
  for (const wire::HandoverCopy& encoded : handover.caught_up_copies()) {
    if (const auto hosted = copies_.find(encoded.owner()); hosted != copies_.end()) {
      hosted->second.is_caught_up = is_same_copy(hosted->second.copy.header, encoded);
    }
  }
}

}  // namespace pomona
