#pragma once

// How a source is known in a repository.

#include <string>

namespace sheaf {

// Without links, dots or a slash at the end. Throws if a path leads nowhere.
std::string normalLocation(const std::string& typed);
// The same for a source that need not be there, nor answer.
std::string resolvedLocation(const std::string& typed);
// The last part of a normal location, for people, and a hash of all of it, to tell sources apart.
std::string defaultName(const std::string& location);
// Whether two locations are the same by their text alone, which asks no filesystem that might hang.
bool isSpeltAlike(const std::string& one, const std::string& other);
bool couldBeName(const std::string& text);
// Throws Error(kUsage) unless --name may be that.
void checkName(const std::string& name);

}  // namespace sheaf
