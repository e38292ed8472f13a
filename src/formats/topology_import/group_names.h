// Turns the text that lists an edge's SRLGs or admin groups into names.
#pragma once

#include "formats/topology_import/source_links.h"

namespace pomona {

inline constexpr std::string_view kSrlgKind = "SRLG";
inline constexpr std::string_view kAdminGroupKind = "admin group";

// Splits at every separator but the space, which may also be part of a label. Each label is listed once. It
// fails if `text` has more groups than a link may have.
tl::expected<std::vector<std::string>, std::string> split_group_labels(const std::string& text,
                                                                       std::string_view kind,
                                                                       const ImportOptions& options);

// Replaces the labels in the groups of `links` with valid names. It fails where a wrong guess would merge two
// groups or split one.
tl::expected<void, std::string> resolve_group_names(std::span<SourceLink> links, const ImportOptions& options,
                                                    Assumptions& assumptions);

}  // namespace pomona
