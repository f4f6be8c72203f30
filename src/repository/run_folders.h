#pragma once

#include <array>

namespace sheaf {

// The folders of a store whose keys go on with the id of the run that wrote them (docs/format.md).
constexpr std::array kRunFolders{"packs/",     "moved/", "pack-tables/", "segments/",
                                 "manifests/", "runs/",  "logs/",        "history/"};

}  // namespace sheaf
