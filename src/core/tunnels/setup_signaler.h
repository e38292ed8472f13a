// One attempt of a setup: its Path, its timeout, and what the TED and the setup learn from the answer.
#pragma once

#include "core/signaling/signaling.h"
#include "core/tunnels/path_selector.h"

namespace pomona {

class SetupSignaler : HeadEndPart {
 public:
  SetupSignaler(const HeadEndPart& part, Signaling& signaling, SetupQueue& queue,
                DiversityCoordinator& diversity, std::uint64_t boot_id)
      : HeadEndPart(part),
        signaling_(signaling),
        queue_(queue),
        diversity_(diversity),
        last_lsp_id_(boot_id) {}

  // Takes `setup` from the state Queued to the state Signaling.
  void send_path(Setup& setup, SelectedPath path);
  // Returns false if the LSP has a link that the TED lacks.
  [[nodiscard]] bool record_resv(Setup& setup, ResvMessage resv);
  void record_path_error(Setup& setup, const PathErrMessage& error);
  // Returns the LSPs of the current attempt. Requires setup.lsp.
  [[nodiscard]] static absl::InlinedVector<Lsp*, 2> list_lsps(Setup& setup);
  // The timer of the attempt has expired. Returns false if the attempt has got more time.
  [[nodiscard]] bool record_timeout(Setup& setup);
  // Tears down setup.lsp, if there is one, and the standby of the same attempt.
  void release_lsp(Setup& setup);

  // Tears down an element of Standby that waits for its activation, if it is set.
  void release_reserved_standby(Tunnel& tunnel, std::optional<Lsp>& lsp);
  // Whether the TED counts any unanswered Path.
  [[nodiscard]] bool has_pending_edges() const { return pending_edge_count_ > 0; }
  void fill_status(StatusView& status) const {
    status.counters["setup_attempts"] = attempt_count_;
    status.counters["setup_timeouts"] = timeout_count_;
  }

 private:
  [[nodiscard]] Duration get_timeout(const Setup& setup, const SelectedPath& path) const;
  [[nodiscard]] PathMessage make_path_message(const Setup& setup, const SelectedPath& path,
                                              const Lsp& lsp) const;
  [[nodiscard]] Lsp make_lsp(const Setup& setup, const SelectedPath& path, const EdgeList& edges);
  [[nodiscard]] static Lsp& get_lsp(Setup& setup, LspId id);
  [[nodiscard]] std::string describe_refusal(const PathErrMessage& error, EdgeIndex edge) const;
  void record_detour(const Lsp& lsp, const Route& recorded_route);
  void clear_pending_edges(Setup& setup);

  Signaling& signaling_;
  SetupQueue& queue_;
  DiversityCoordinator& diversity_;
  std::uint64_t last_lsp_id_;
  std::size_t pending_edge_count_ = 0;  // Of all setups.
  std::uint64_t attempt_count_ = 0;
  std::uint64_t timeout_count_ = 0;
};

}  // namespace pomona
