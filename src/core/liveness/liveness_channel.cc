#include "core/liveness/liveness_channel.h"

#include <algorithm>

#include "core/model/prefetch.h"

namespace pomona {

LivenessSession& LivenessChannel::open_session(TimePoint now, Duration keepalive_interval,
                                               Duration hold_time) {
  std::erase_if(closed_sessions_, [](const auto& session) { return session->is_released.load(); });
  open_ids_.push_back(LivenessSessionId{++last_session_number_});
  open_sessions_.push_back(
      std::make_unique<LivenessSession>(open_ids_.back(), now, keepalive_interval, hold_time));
  commands_.push_value(liveness_command::OpenSession{open_sessions_.back().get()});
  request_pass(now);
  return *open_sessions_.back();
}

void LivenessChannel::close_session(LivenessSessionId id) {
  const auto index = std::ranges::lower_bound(open_ids_, id) - open_ids_.begin();
  closed_sessions_.push_back(std::move(open_sessions_[index]));
  open_sessions_.erase(open_sessions_.begin() + index);
  open_ids_.erase(open_ids_.begin() + index);
  commands_.push_value(liveness_command::CloseSession{id});
}

const ReceivedEvidence::Word* LivenessChannel::find_word(const EvidenceSource& source) const {
  const auto id = std::ranges::lower_bound(open_ids_, source.session);
  return id == open_ids_.end() || *id != source.session
             ? nullptr
             : open_sessions_[id - open_ids_.begin()]->evidence.find_word(source.label, source.tag);
}

TimePoint LivenessChannel::find_evidence(const EvidenceSource& source) const {
  const ReceivedEvidence::Word* word = find_word(source);
  return word == nullptr ? TimePoint::min() : ReceivedEvidence::read_word(*word, source.tag);
}

void LivenessChannel::prefetch_evidence(const EvidenceSource& source) const {
  if (const ReceivedEvidence::Word* word = find_word(source)) {
    prefetch_value(*word);
  }
}

bool LivenessChannel::take_wakeup() {
  const TimePoint time = std::exchange(requested_time_, kNever);
  if (time == kNever) {
    return false;
  }
  commands_.flush_values();
  return time < wakeup_time_.load();
}

}  // namespace pomona
