// The memory that the elements of a snapshot own beyond their sizeof.
#pragma once

#include "core/model/forwarding.h"
#include "core/model/views.h"

namespace pomona {

template <typename Element>
std::size_t count_owned_bytes(const std::vector<Element>& elements);

// For a type with at most a few short names.
std::size_t count_owned_bytes(const auto& /*value*/) {
  return 0;
}

inline std::size_t count_owned_bytes(const std::string& text) {
  return text.capacity() > std::string().capacity() ? text.capacity() : 0;
}

inline std::size_t count_owned_bytes(const TunnelName& name) {
  return count_owned_bytes(name.head_end) + count_owned_bytes(name.name);
}

inline std::size_t count_owned_bytes(const ReservationView& reservation) {
  return count_owned_bytes(reservation.tunnel);
}

inline std::size_t count_owned_bytes(const ForwardingEntry& entry) {
  return count_owned_bytes(entry.tunnel) + count_owned_bytes(entry.prefixes) +
         count_owned_bytes(entry.out_link);
}

inline std::size_t count_owned_bytes(const DatabaseLinkView& link) {
  return count_owned_bytes(link.name) + count_owned_bytes(link.from) + count_owned_bytes(link.to) +
         count_owned_bytes(link.srlgs) + count_owned_bytes(link.admin_groups);
}

inline std::size_t count_owned_bytes(const RouteView& route) {
  return count_owned_bytes(route.destination) + count_owned_bytes(route.next_hops);
}

template <typename Element>
std::size_t count_owned_bytes(const std::vector<Element>& elements) {
  std::size_t byte_count = elements.size() * sizeof(Element);
  for (const Element& element : elements) {
    byte_count += count_owned_bytes(element);
  }
  return byte_count;
}

}  // namespace pomona
