package builder

import (
	"context"
	"fmt"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/template/rootfs"
)

// OverLayers stores an image's layers in the build cache, and calls put with req made to start from them.
// So a template that is not built shares layers as built ones do. The layers have the guest agent.
func (builder *Builder) OverLayers(ctx context.Context, label string, layers []rootfs.Layer, req client.TemplateRequest,
	put func(client.TemplateRequest) error) (err error) {
	b := &build{Builder: new(*builder), spec: req.Spec}
	if b.agent, err = b.prepare(ctx); err != nil {
		return err
	}
	defer b.tidy(ctx)
	defer b.keepUsed(ctx)()
	last, err := b.importFiles(ctx, &Stage{Label: label, Layers: layers})
	if err != nil {
		return fmt.Errorf("%s: %w", label, err)
	}
	req.From, req.FromID = last.Name, last.ID
	return put(req)
}
