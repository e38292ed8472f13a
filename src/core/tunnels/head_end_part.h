// The base of the classes that make up a head-end. It holds the objects that all of them use.
#pragma once

#include "core/tunnels/network_diameter.h"
#include "core/tunnels/tunnel_table.h"

namespace pomona {

class HeadEndPart {
 public:
  HeadEndPart(Context& context, const RouterSettings& settings, TeDatabase& ted, TunnelTable& table,
              NetworkDiameter& diameter)
      : context_(context), settings_(settings), ted_(ted), table_(table), diameter_(diameter) {}

 protected:
  [[nodiscard]] TimePoint get_now() const { return context_.now.monotonic; }

  Context& context_;
  const RouterSettings& settings_;
  TeDatabase& ted_;
  TunnelTable& table_;
  NetworkDiameter& diameter_;
};

}  // namespace pomona
