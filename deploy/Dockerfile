# Unbroken and its examples, for CPUs. Checked with hadolint; it has not been built. From the repository's root:
#
#     docker build -f deploy/Dockerfile -t unbroken .
#
# Add your job in an image of your own, which starts FROM this one.

# The full image has the compiler for the C extensions.
FROM python:3.11-bookworm AS build
RUN python -m venv /opt/unbroken
ENV PATH=/opt/unbroken/bin:$PATH
WORKDIR /source
# Every host needs the same build of PyTorch, so the versions come from requirements.lock.
COPY requirements.lock ./
RUN pip install --no-cache-dir --no-deps --index-url https://download.pytorch.org/whl/cpu "$(grep ^torch== requirements.lock)"
COPY pyproject.toml README.md LICENSE ./
COPY src src
RUN pip install --no-cache-dir --constraint requirements.lock .

FROM python:3.11-slim-bookworm
COPY --from=build /opt/unbroken /opt/unbroken
ENV PATH=/opt/unbroken/bin:$PATH
RUN useradd --create-home --uid 1000 unbroken
USER 1000
WORKDIR /home/unbroken
COPY examples examples
ENTRYPOINT ["unbroken"]
