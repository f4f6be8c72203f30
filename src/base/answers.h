#pragma once

#include "base/time.h"

namespace sheaf {

// A blocking call that makes many requests calls this after each, or it would seem to hang (base/blocking.h). It keeps
// errno. Outside offload() it does nothing.
void noteAnswer();
// Its next request is known to be much work for the server, so the call is not silent before that long has passed.
void expectAnswerWithin(Duration time);

}  // namespace sheaf
